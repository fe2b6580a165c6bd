"""Usage: pam_unlock.py USER PASSWORD

Makes the PAM calls of a screen locker.
"""

import ctypes
import sys

PAM_REFRESH_CRED = 0x10
POINTER = ctypes.c_void_p
libc = ctypes.CDLL(None)
libc.calloc.restype = libc.strdup.restype = POINTER


@ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, POINTER, ctypes.POINTER(POINTER), POINTER)
def answer_prompt(message_count, _messages, responses, _data):
    responses[0] = libc.calloc(message_count, 2 * ctypes.sizeof(POINTER))
    POINTER.from_address(responses[0]).value = libc.strdup(sys.argv[2].encode())
    return 0


def main():
    pam = ctypes.CDLL("libpam.so.0")
    handle = POINTER()
    conversation = (POINTER * 2)(ctypes.cast(answer_prompt, POINTER))
    assert pam.pam_start(b"other", sys.argv[1].encode(), conversation, ctypes.byref(handle)) == 0
    return pam.pam_authenticate(handle, 0) or pam.pam_setcred(handle, PAM_REFRESH_CRED)


if __name__ == "__main__":
    sys.exit(main())
