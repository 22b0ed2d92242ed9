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

**Limit.** A title with the cells, letter case and position of a device, such as `south` in a list of lowercase words, is enrolled unless
the operator gives `--device-count`. The file holds nothing that tells them apart.
