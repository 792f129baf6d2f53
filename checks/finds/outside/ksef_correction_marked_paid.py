"""A KSeF correction that is marked as paid by offset stays out of set-offs."""

import driver
from outside_support import Case, build_debt, run_case, run_einvoice_import

CASE = Case(
    run_einvoice_import,
    ["ksef-invoice.xml", "ksef-correction-control.xml"],
    build_debt("984.00"),
    ["ksef-invoice.xml", "ksef-correction-offset.xml"],
    build_debt("984.00"),
    r"FK/1/2027",
    {"set_off": "984.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
