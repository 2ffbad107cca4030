# A login trigger changed the text of values

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** Rows were absent or empty, as fresh.
- **Cause.** The trigger runs after the startup parameters.
- **Fix.** Each connection resets those parameters.
- **Test.** TestLoginTriggerDoesNotChangeValues.
- **Cost.** A round trip for each connection.
