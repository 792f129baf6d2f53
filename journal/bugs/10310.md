# 10310: "12.500" is saved as 12.50

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The API and the command line saved it.
- **Cause:** The parser trimmed zeros before it counted the decimal places.
- **Fix:** One to three digits, a point and three digits are refused as ambiguous. In a CSV file they need the option `decimal-separator`, or another amount that proves three places. XML and Tryton have one reading.
- **Cost:** A client that sends three decimal places must send two.
- **Test:** `hosting/three_decimal_places_accepted` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
