"""A credit note under the name of a customer's contact lowers the debt, or the complete export is refused."""

import driver
from outside_support import Case, build_debt, run_case, run_complete_import

CASE = Case(
    run_complete_import,
    ["odoo-control.csv"],
    build_debt("900.00"),
    ["odoo-contact.csv"],
    build_debt("900.00"),
    r"Jo Baker",
    {"set_off": "900.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
