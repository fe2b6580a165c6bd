"""Usage: pam_login.py PAM_DIRECTORY USER COMMAND...

Runs COMMAND as USER in a PAM session of the service `login` in PAM_DIRECTORY, as login(1) would.
"""

import ctypes
import itertools
import pwd
import subprocess
import sys


def main():
    pam_directory, user, *command = sys.argv[1:]
    pam = ctypes.CDLL("libpam.so.0")
    handle = ctypes.c_void_p()
    refuse_conversation = ctypes.CFUNCTYPE(ctypes.c_int)(lambda: 19)  # PAM_CONV_ERR
    conversation = (ctypes.c_void_p * 2)(ctypes.cast(refuse_conversation, ctypes.c_void_p))
    assert pam.pam_start_confdir(
        b"login", user.encode(), conversation, pam_directory.encode(), ctypes.byref(handle)
    ) == 0
    assert pam.pam_open_session(handle, 0) == 0
    pam.pam_getenvlist.restype = ctypes.POINTER(ctypes.c_char_p)
    variables = itertools.takewhile(bool, pam.pam_getenvlist(handle))
    status = subprocess.run(
        command, user=user, group=pwd.getpwnam(user).pw_gid, extra_groups=[], cwd="/",
        env=dict(variable.split(b"=", 1) for variable in variables),
    ).returncode
    assert pam.pam_close_session(handle, 0) == 0
    return status


if __name__ == "__main__":
    sys.exit(main())
