"""A country code that ISO 3166 does not assign is corrected or refused."""

import driver
from outside_support import Case, run_account_payment, run_case

CASE = Case(
    run_account_payment,
    ["account-country-control.json"],
    {"paid": "500.00", "country": "GB"},
    ["account-country-uk.json"],
    {"country": "GB"},
    r"country",
    {"paid": "0.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
