# Rosters: refuse what is ambiguous

**Problem (ops4-10).** Titles, footers and second headers were enrolled as devices. Eight fixes had added heuristics that decided each
ambiguous row one way or the other, and one of them refused valid rosters (fix12-5). No heuristic can be right: `team,radio` below
`Radio,Crew` is a header or a device of the type `radio`. The missing mechanism was a way for the operator to say which.

| Option | Why not, or why |
|---|---|
| Always ask for a confirmation or a count | Breaks every script, also for clean rosters |
| One header, and no other row that is not a device | Refuses concatenated exports and titles, which the manual accepts |
| Refuse each row that has only a name | Refuses any device with an empty last cell |
| Refuse a row with a trait of a title or header, unless its name has the pattern of the other names; `--device-count` confirms the rest | Chosen |

`RowClassifier` replaces the classifier of labels, which inferred from repeated cells whether a column had become a list of names.
All refusals of the earlier tests still hold. Seven rosters that those tests accepted are now ambiguous: five have the header's text
beside an unnumbered name, and two have a lone name after an empty row. They are accepted with their count.

**Comparison with 0.3.0.** Of 24 small rosters that were written to probe the traits, 0.3.0 accepted all and the first classifier 3. Four
causes were no ambiguity, and were removed:

| Refused roster | Why it can only be devices |
|---|---|
| `david` below `id,name`, as two joined files | A first row of several cells would give the joined row too many cells, and a title needs a second header below it |
| `Dispatch,yes`, as a title | A title has no emergency priority |
| Every row of a double-spaced file, as from `\r\r\n` line ends | An empty row is a trait only if some rows are closer together |
| `spare1,` among `north-1,Jo` | A title does not start in lower case and also contain a digit or punctuation |

A word without other cells, such as `Bob,` among `Alice,medic`, still needs the count: `South,` has the same form.

**Limit.** A title with the cells, letter case and position of a device, such as `south` in a list of lowercase words, is enrolled unless
the operator gives `--device-count`. The file holds nothing that tells them apart.
