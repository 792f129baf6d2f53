"""A payment run refuses a QR-IBAN."""

import driver
from outside_support import Case, run_account_payment, run_case

CASE = Case(
    run_account_payment,
    ["account-swiss-control.json"],
    {"paid": "500.00"},
    ["account-qr-iban.json"],
    None,
    r"QR",
    {"paid": "0.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
