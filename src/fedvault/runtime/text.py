"""Lists of names and durations as text for messages."""

from collections.abc import Sequence

MAX_LISTED_NAMES = 5


def join_names(names: Sequence[str], max_count: int = MAX_LISTED_NAMES) -> str:
    remainder = f" and {len(names) - max_count} more" if len(names) > max_count else ""
    return ", ".join(names[:max_count]) + remainder


def format_duration(seconds: float) -> str:
    minutes, hours = seconds / 60, seconds / 3600
    if seconds < 120:
        return f"{seconds:.0f} s"
    if hours < 48:
        return f"{minutes:.0f} min" if minutes < 120 else f"{hours:.1f} h"
    return f"{min(hours / 24, 1e6):.0f} days"
