# Writing a value back changed json and xml text

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** White space around `json`, and a newline of `xml`, were lost.
- **Cause.** Their output does not determine the stored text.
- **Fix.** The update keeps a stored value whose output equals the new text.
- **Test.** TestWritingBackKeepsJSONAndXMLText.
- **Cost.** Those values are sent twice.
