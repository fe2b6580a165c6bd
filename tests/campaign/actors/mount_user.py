import contextlib
import errno
import time
import traceback

from campaign.actors.actor import Actor
from campaign.file_model import WrongResult
from campaign.mount import Mount, record_disk_errors
from campaign.outages import MAX_DELAY_S, MIN_HOLD_DURATION_S, Symptom
from campaign.schedule import format_time
from campaign.testbed import CLIENTS, FILE_SERVERS
from support.mount import is_mounted

CONTENDED_VOLUME = "contended"


def start_mounts(testbed, volume):
    """Returns two hosts' mounts. The first caller creates them and `volume`."""
    mounts = [Mount(testbed, host, volume) for host in CLIENTS[1:]]
    if not is_mounted(mounts[0].path):
        testbed.run("volume", "create", volume, "--server", FILE_SERVERS[0])
    for mount in mounts:
        mount.start()
    return mounts


class MountUser(Actor):
    """An actor for which every error and every long wait needs a fault that explains it."""

    @contextlib.contextmanager
    def check_calls(self, name, mount, expiry_errnos=(), checks_delay=True):
        """Records and suppresses the block's failure. `expiry_errnos` are those with which the
        block fails if one of its locks or removed files has expired."""
        begin = time.monotonic()
        try:
            with record_disk_errors([mount], self.findings.disk_errors):
                try:
                    yield
                    self.findings.operation_counts[name] += 1
                except OSError as error:
                    if (error.errno not in expiry_errnos
                            or time.monotonic() < begin + MIN_HOLD_DURATION_S):
                        raise
                    self.add_symptom("expiry", f"{name} on {mount.host}: {error}", begin)
        except WrongResult as error:
            self.report_failure("wrong_data", name, mount, error)
        except OSError as error:
            statement = traceback.extract_tb(error.__traceback__)[-1].line
            self.report_failure("spurious_error", name, mount,
                                f"{errno.errorcode[error.errno]} in {statement}: {error.strerror}")
        if checks_delay and time.monotonic() > begin + MAX_DELAY_S:
            self.add_symptom("delay", f"{name} on {mount.host}", begin)

    def report_failure(self, kind, name, mount, cause):
        self.add_violation(kind, f"{name} on {mount.host} at {format_time(time.monotonic())}: "
                                 f"{cause}")

    def add_symptom(self, kind, message, begin):
        self.findings.symptoms.append(Symptom(kind, message, begin, time.monotonic()))
