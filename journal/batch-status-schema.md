# A batch status was outside the schema

An independent model tester of the protocols got status 400 for a key of a batch, which `api/openapi.yaml` omitted. The schema now lists it, at no cost.
