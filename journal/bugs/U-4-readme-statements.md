# U-4 Three statements in the README disagreed with the project's own results

Status: fixed.

The README quoted the oldest and highest of three measurements of the held-out bugs, 62%, although the later ones were 54% and 58%. It said that Porcupine times out at 20 unknown writes, which it
does only on the history with a stale read. It did not say that `make release` needs root.

All three are corrected. They are text, so there is no test.
