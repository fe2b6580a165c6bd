"""Reads the code blocks of the manual's pages."""

import re
import textwrap

CODE_BLOCK = re.compile(r"^( *)```(\w*)\n(.*?)^\1```", re.MULTILINE | re.DOTALL)


def read_code_blocks(page, *languages, section=None):
    """Returns the blocks of `languages` in `page`, or only those under its heading `section`."""
    text = page.read_text()
    if section:
        text = text.split(f"\n## {section}\n")[1].split("\n## ")[0]
    return [textwrap.dedent(code) for _, language, code in CODE_BLOCK.findall(text)
            if language in languages]
