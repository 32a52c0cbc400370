"""Integer rounding of sizes."""


def divide_rounding_up(dividend: int, divisor: int) -> int:
    return -(-dividend // divisor)


def round_up(value: int, multiple: int) -> int:
    return divide_rounding_up(value, multiple) * multiple
