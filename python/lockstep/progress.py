"""A job's progress, on one line that is rewritten. Terminals and notebooks both understand that."""

import logging
import shutil
import sys

BAR_CELLS = 24


class Progress:
    """With `wanted` left open, it shows in a terminal or a notebook. Hidden, it gives notes to `logging`."""

    def __init__(self, wanted: bool | None) -> None:
        in_notebook = "ipykernel" in sys.modules
        # A notebook paints standard error as if it were a warning.
        self._stream = sys.stdout if in_notebook else sys.stderr
        self._is_shown = (in_notebook or self._stream.isatty()) if wanted is None else wanted
        self._width = 0

    def show(self, line: str, fraction: float | None) -> None:
        if fraction is not None:
            line = ("#" * round(fraction * BAR_CELLS)).ljust(BAR_CELLS, ".") + " " + line
        # A line that wrapped could not be rewritten.
        line = line[: shutil.get_terminal_size((120, 0)).columns - 1]
        self._write("\r" + line.ljust(self._width))
        self._width = len(line)

    def note(self, line: str) -> None:
        """Leaves a line above the bar."""
        self.erase()
        self._write(line + "\n")
        if not self._is_shown:
            # Python prints a warning even if the program has not set up logging.
            level = logging.WARNING if line.startswith("warning: ") else logging.INFO
            logging.getLogger("lockstep").log(level, line)

    def print(self, line: str) -> None:
        """Shows what the user's program has printed on a worker."""
        self.erase()
        print(line, flush=True)

    def erase(self) -> None:
        if self._width:
            self._write("\r" + " " * self._width + "\r")
        self._width = 0

    def _write(self, text: str) -> None:
        if self._is_shown:
            self._stream.write(text)
            self._stream.flush()
