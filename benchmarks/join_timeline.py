"""When the joiners of a local `bench join` ended each phase, and what their threads did until then."""

import os
import re
import threading
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

SAMPLE_PERIOD_SECONDS = 0.25
MAX_REPORTED_NAME_COUNT = 6
LAST_JOINER_COUNT = 3

# The first log line with each text ends the phase.
PHASE_END_TEXTS = {
    "listening": "Listening:",
    "registered": "phase=STARTING_TAIL",
    "copying": "phase=COPYING",
    "first shard": "Installed shardIndex",
    "last shard": "phase=CATCHING_UP",
    "caught up": "phase=CHECKING_DIGESTS",
    "serving": "phase=SERVING",
    "warm": "Warmed up",
}

# A join does not wait for these threads.
BACKGROUND_THREAD = re.compile(r"C1|C2|warm-up|scratch|rocksdb:(low|bottom)|store-scrub|sql|G1")


def normalize_thread_name(name):
    return re.sub(r" CompilerThre|[-#: ]*[-\d.:]*$", "", name)


def read_text(path):
    """Several times faster than `Path.read_text`, which matters for thousands of calls a second."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 1024).decode()
    finally:
        os.close(descriptor)


@dataclass
class Sample:
    """One joiner at one instant. The seconds are by thread name, since the previous sample."""

    epoch_seconds: float
    running_seconds: Counter = field(default_factory=Counter)
    runnable_seconds: Counter = field(default_factory=Counter)
    blocked_names: list = field(default_factory=list)
    has_runnable_thread: bool = False


class ThreadSampler(threading.Thread):
    """Reads the scheduler's state of every thread of the joiners, until `is_stopped` is set."""

    def __init__(self, directory, node_count):
        super().__init__(daemon=True)
        self.directory, self.node_count = Path(directory), node_count
        self.samples_by_joiner = defaultdict(list)
        self.is_stopped = threading.Event()
        self.totals_by_thread = {}

    def run(self):
        if os.geteuid() == 0:
            os.nice(-15)  # Otherwise the samples would miss the busiest instants.
        while not self.is_stopped.wait(SAMPLE_PERIOD_SECONDS - time.time() % SAMPLE_PERIOD_SECONDS):
            for pid, index in read_node_indexes(self.directory).items():
                if index >= self.node_count and os.path.exists(f"/proc/{pid}"):
                    self.samples_by_joiner[index].append(self.sample_process(pid))

    def sample_process(self, pid):
        sample = Sample(time.time())
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            directory = f"/proc/{pid}/task/{thread_id}"
            try:
                name, fields = read_text(f"{directory}/stat").split("(", 1)[1].rsplit(") ", 1)
                totals = [int(x) / 1e9 for x in read_text(f"{directory}/schedstat").split()[:2]]
            except OSError:
                continue  # The thread has exited.
            name = normalize_thread_name(name)
            previous = self.totals_by_thread.get(thread_id, (0, 0))
            self.totals_by_thread[thread_id] = totals
            sample.running_seconds[name] += totals[0] - previous[0]
            sample.runnable_seconds[name] += totals[1] - previous[1]
            if not BACKGROUND_THREAD.match(name):
                sample.has_runnable_thread |= fields[0] == "R"
                sample.blocked_names += [name] * (fields[0] == "D")
        return sample


def read_node_indexes(directory):
    """Returns the index of each node of the cluster in `directory`, by process ID."""
    pid_texts = {path: path.read_text() for path in Path(directory).glob("node-*/pid")}
    return {
        int(text): int(path.parent.name.removeprefix("node-"))
        for path, text in pid_texts.items()
        if text
    }


def read_phase_ends(directory, index, start_time):
    """Returns the seconds from `start_time` to the end of each phase that the node has logged."""
    log_file = next(Path(directory, f"node-{index}").glob("*.log"))
    ends = {}
    for line in log_file.read_text().splitlines():
        for phase, text in PHASE_END_TEXTS.items():
            if text in line and phase not in ends:
                ends[phase] = datetime.fromisoformat(line.split()[0]).timestamp() - start_time
    return ends


def print_phases(ends_by_joiner):
    print("phase ends, s (50% 90% last):", end="")
    for phase in PHASE_END_TEXTS:
        seconds = sorted(ends[phase] for ends in ends_by_joiner.values() if phase in ends)
        if seconds:
            ranks = (-(-len(seconds) * percent // 100) for percent in (50, 90, 100))
            print(f" {phase}", *(f"{seconds[rank - 1]:.1f}" for rank in ranks), end=";")
    print()


def format_shares(samples):
    """A joiner is blocked if one of its threads is, and waits if none is blocked or runnable."""
    blocked_count = sum(bool(sample.blocked_names) for sample in samples)
    active_count = sum(x.has_runnable_thread and not x.blocked_names for x in samples)
    running, runnable = Counter(), Counter()
    for sample in samples:
        running += sample.running_seconds
        runnable += sample.runnable_seconds
    names = [name for name in running if not BACKGROUND_THREAD.match(name)]
    running_seconds = sum(running[name] for name in names)
    active_seconds = running_seconds + sum(runnable[name] for name in names) or 1
    sending_seconds = sum(running[name] for name in names if name.startswith("peer-bulk"))
    counts = {
        "computing": active_count * (running_seconds - sending_seconds) / active_seconds,
        "sending": active_count * sending_seconds / active_seconds,
        "run queue": active_count * (1 - running_seconds / active_seconds),
        "disk": blocked_count,
        "pacer or peers": len(samples) - blocked_count - active_count,
    }
    return ", ".join(f"{name} {x / max(1, len(samples)):.0%}" for name, x in counts.items())


def print_timeline(sampler, ends_by_joiner, start_time):
    def select_samples(indexes, start_phase, end_phase):
        return [
            sample
            for index in indexes
            for sample in sampler.samples_by_joiner[index]
            if ends_by_joiner[index].get(start_phase, 0)
            <= sample.epoch_seconds - start_time
            < ends_by_joiner[index][end_phase]
        ]

    print_phases(ends_by_joiner)
    indexes = [index for index, ends in ends_by_joiner.items() if "serving" in ends]
    indexes.sort(key=lambda index: ends_by_joiner[index]["serving"])
    for start, end in ("start", "copying"), ("copying", "last shard"), ("last shard", "serving"):
        print(f"{start} to {end}:", format_shares(select_samples(indexes, start, end)))
    samples = select_samples(indexes, "start", "serving")
    blocked_counts = Counter(name for sample in samples for name in sample.blocked_names)
    blocked = {name: x * SAMPLE_PERIOD_SECONDS for name, x in blocked_counts.items()}
    runnable = sum((sample.runnable_seconds for sample in samples), Counter())
    for title, seconds_by_name in ("blocked", Counter(blocked)), ("in the run queue", runnable):
        parts = [
            f"{name} {seconds / len(indexes):.1f}"
            for name, seconds in seconds_by_name.most_common()
            if not BACKGROUND_THREAD.match(name)
        ]
        print(f"seconds {title}:", ", ".join(parts[:MAX_REPORTED_NAME_COUNT]))
    for index in indexes[-LAST_JOINER_COUNT:]:
        print(
            f"node-{index}",
            *(f"{seconds:.1f}" for seconds in sorted(ends_by_joiner[index].values())),
            format_shares(select_samples([index], "start", "serving")),
        )
