# shellcheck shell=sh
# For /etc/profile.d: tells a user who logs in on a lab machine if their home is nearly full.
if [ -n "${PS1-}" ] && [ -n "${CELLFS_TOKEN_FILE-}" ]; then
  case $HOME in
    /cell/*) timeout 1 cellfs quota --warn "$HOME" ;;
    *) timeout 1 cellfs quota --warn "/cell/users/$USER" ;;
  esac 2>/dev/null
fi
