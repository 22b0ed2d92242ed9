# The documents contradicted each other

- **Found by:** a review of the promises (a model).
- **How it showed:** Thirteen pairs of statements disagreed, such as the layout of a record's version and the order of
  an upgrade.
- **Cause:** Pages were changed without the others that state the same fact.
- **Fix:** Each pair now has one statement, or one links to the other. The limits of the 300 ms are in the README's
  known issues.
- **Test:** None; the change is to text only.
