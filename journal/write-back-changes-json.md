# Writing back changed JSON text

- **Found by** an independent model tester of a shop's database.
- **Symptom.** A `json` column lost white space.
- **Cause.** The text did not survive the conversion to a value and back.
- **Fix.** Writing back keeps JSON and XML text.
- **Tests.** `TestWritingBackKeepsJSONAndXMLText`.
- **Cost.** None measured.
