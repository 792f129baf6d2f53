"""With the source bank, two deposit invoices of 300 and 700 are paid and booked. The final e-invoice of 1,000, all prepaid, is imported before the
statement of its day, as documented, and is posted as debt. In the control there is one deposit invoice of 1,000."""

# Expected failure: bug 13909

import driver
from books_support import Circle, compare_results, describe_rows

NAMESPACE = "urn:oasis:names:specification:ubl:schema:xsd:Invoice-2"


def build_prepaid_invoice(circle, number, day, total):
    parties = "".join(
        f"<Accounting{role}Party><Party><PartyName><Name>{name}</Name></PartyName></Party></Accounting{role}Party>"
        for role, name in [("Supplier", "Mill"), ("Customer", "Bakery")]
    )
    amounts = "".join(
        f'<{name}Amount currencyID="EUR">{amount}.00</{name}Amount>'
        for name, amount in [("TaxInclusive", total), ("Prepaid", total), ("Payable", 0)]
    )
    return (
        f'<?xml version="1.0"?><Invoice xmlns="{NAMESPACE}"><ID>{number}</ID><IssueDate>{circle.format_date(day)}</IssueDate>'
        "<InvoiceTypeCode>380</InvoiceTypeCode><DocumentCurrencyCode>EUR</DocumentCurrencyCode>"
        f"{parties}<LegalMonetaryTotal>{amounts}</LegalMonetaryTotal></Invoice>"
    ).encode()


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -20)
        amounts = [1000] if options.control else [300, 700]
        mill.import_invoices([(bakery, f"DEP-{amount}", -19, -12, amount, amount) for amount in amounts])
        mill.import_bank_rows([(-12, "Bakery", f"DEP-{amount}", amount) for amount in amounts], -20, -7)
        print(describe_rows(mill.call_api("POST", "/v1/imports", build_prepaid_invoice(circle, "INV-11", -2, 1000))))
        mill.import_bank_rows([(-1, "Bank", "Fee", -5)], -6, -1)
        print("transfers:", mill.list_transfers())
        return 0 if mill.list_transfers() else compare_results(("balance", "0.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
