# P-500 Three lone expressions did not keep their type

Status: fixed.

The manual said that a string which is one expression takes that expression's type. In three places a plan was refused instead.

| Plan | Cause | Fix |
| --- | --- | --- |
| `kinds = "{{ a + b }}"` | Jinja gives a sum of lists as an iterator, which was turned into text. So were slices and ranges | An iterator is a list |
| `command = "{{ … }}"` | Commands are rendered later, for each node, and their type was a list of templates | `CommandTemplate` is such a list, or one expression |
| `--var faults=kill,pause`, with a default of `"all"` | `--var` keeps the default's type, which is text | `faults.kinds` splits text at its commas |

Two other fixes were rejected, since each would change plans that work. An argument that gives a list could be spliced into its command, but a store may take that list as JSON.
`--var` could make a list of any text with a comma, but text such as `--var peers=a,b` is common.

Tests: `plan/tests/expressions.rs`.
