import collections
import dataclasses


@dataclasses.dataclass
class Findings:
    fault_counts: collections.Counter = dataclasses.field(default_factory=collections.Counter)
    operation_counts: collections.Counter = dataclasses.field(default_factory=collections.Counter)
    maxima: collections.Counter = dataclasses.field(default_factory=collections.Counter)
    violations: list = dataclasses.field(default_factory=list)
    disk_errors: list = dataclasses.field(default_factory=list)  # Not yet compared with the faults.
    symptoms: list = dataclasses.field(default_factory=list)  # Likewise.

    def merge(self, other):
        self.fault_counts.update(other.fault_counts)
        self.operation_counts.update(other.operation_counts)
        self.maxima |= other.maxima
        self.violations += other.violations
        self.disk_errors += other.disk_errors
        self.symptoms += other.symptoms

    def check_limit(self, name, value, limit):
        self.maxima |= {name: value}
        if value > limit:
            self.violations.append(f"time_limit: {name} is {value}, above {limit}")
