"""Plots the tail latency through drains."""

from collections.abc import Mapping
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]

from harness.program import Figures


def plot_drains(drains: Mapping[str, Figures], file: Path) -> None:
    """One panel for each drain, on the same scales."""
    figure = Figure(figsize=(4 * len(drains), 3.5), layout="constrained")
    panels = figure.subplots(1, len(drains), sharex=True, sharey=True, squeeze=False)[0]
    for panel, (title, drain) in zip(panels, drains.items()):
        panel.axvspan(0, drain["drain_s"], color="0.9", label="drain")
        panel.semilogy(*zip(*drain["p99_timeline"]), label="p99 of each 100 ms")
        panel.set(
            title=f"{title}\n{drain['copies_per_s']:,.0f} copies/s", xlabel="seconds from the drain's start"
        )
        panel.grid(axis="y", alpha=0.4)
    panels[0].set_ylabel("microseconds, on the drained pages")
    panels[0].legend()
    figure.savefig(file, dpi=120)
