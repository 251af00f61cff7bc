#!/usr/bin/env python3
"""Plots write latency, throughput and join progress from `bench join --time-series` files."""

import argparse
import json
import math
from pathlib import Path

import matplotlib

matplotlib.use("Agg")
from matplotlib import pyplot  # noqa: E402 (the backend must be selected first)


def read_samples(path):
    """Returns the samples after the warm-up."""
    samples = [json.loads(line) for line in path.read_text(encoding="utf-8").splitlines()]
    samples = [sample for sample in samples if sample["window"] != "WARMUP"]
    if not samples:
        raise ValueError("it has no samples after the warm-up")
    return samples


def get_latencies(samples, percentile_name):
    """Returns milliseconds, with a gap for each second without a commit."""
    summaries = [sample["load"]["writeLatency"] for sample in samples]
    return [summary[percentile_name] if summary["count"] else math.nan for summary in summaries]


def plot_run(axes, samples, label, color):
    progress_axes, latency_axes = axes[:2]
    seconds = [sample["second"] for sample in samples]
    for index, fractions in enumerate(zip(*(sample["joinerFractions"] for sample in samples))):
        percentages = [100 * fraction for fraction in fractions]
        progress_axes.plot(seconds, percentages, color=color, alpha=0.5, linewidth=1, label=None if index else label)
    latency_axes.plot(seconds, get_latencies(samples, "p99Millis"), color=color, label=f"{label} p99")
    latency_axes.plot(seconds, get_latencies(samples, "p50Millis"), color=color, linestyle="--", label=f"{label} p50")
    for throughput_axes in axes[2:]:
        throughput_axes.plot(seconds, [sample["load"]["writesPerSecond"] for sample in samples], color=color)
    join_end = max((sample["second"] for sample in samples if sample["window"] == "DURING"), default=0)
    for subplot in axes:
        subplot.axvspan(0, join_end, color=color, alpha=0.07, linewidth=0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("time_series", type=Path, nargs="+", help="one file for each run; its stem is the label")
    parser.add_argument("--output", type=Path, required=True, help="a .png or .svg file")
    parser.add_argument("--title", default="")
    parser.add_argument("--no-throughput", action="store_true", help="for the output of account_time.py")
    arguments = parser.parse_args()

    pyplot.rcParams["text.parse_math"] = False
    row_count = 2 if arguments.no_throughput else 3
    figure, axes = pyplot.subplots(row_count, 1, sharex=True, figsize=(9, 1 + 2 * row_count), layout="constrained")
    for index, path in enumerate(arguments.time_series):
        try:
            plot_run(axes, read_samples(path), path.stem, f"C{index}")
        except (OSError, ValueError, KeyError, TypeError) as error:
            parser.error(f"cannot plot {path}: {error!r}")
    figure.suptitle(arguments.title)
    axes[0].set(ylabel="each joiner, % (100 = serving)", ylim=(-3, 103))
    axes[1].set(ylabel="write latency, ms", yscale="log")
    axes[1].yaxis.set_major_formatter("{x:g}")
    axes[1].yaxis.set_minor_formatter(matplotlib.ticker.LogFormatter(minor_thresholds=(2, 0.5)))
    axes[-1].set(xlabel="seconds since the joiners started")
    for subplot in axes[2:]:
        subplot.set(ylabel="writes per second", ylim=(0, subplot.get_ylim()[1] * 1.1))
    for subplot in axes:
        subplot.grid(alpha=0.3)
    for subplot in axes[:2]:
        subplot.legend(fontsize="small")
    figure.savefig(arguments.output, dpi=130)


if __name__ == "__main__":
    main()
