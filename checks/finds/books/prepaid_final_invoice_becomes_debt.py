"""With the source typed, a customer has paid a deposit invoice of 1000, and that payment is recorded. The final e-invoice has the total
1000, all prepaid, and nothing payable. It is posted as debt. The control does not import it."""

import driver
from books_support import Circle, compare_results, describe_rows

NAMESPACE = "urn:oasis:names:specification:ubl:schema:xsd:Invoice-2"


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.import_invoices([(bakery, "DEP-10", -20, -10, 1000, 1000)], posted_day=-15)
        mill.post_document(bakery, "payment", "PAY-1", 1000, invoices=["DEP-10"])
        parties = "".join(
            f"<Accounting{role}Party><Party><PartyName><Name>{name}</Name></PartyName></Party></Accounting{role}Party>"
            for role, name in [("Supplier", "Mill"), ("Customer", "Bakery")]
        )
        amounts = "".join(
            f'<{name}Amount currencyID="EUR">{amount}.00</{name}Amount>'
            for name, amount in [("TaxInclusive", 1000), ("Prepaid", 1000), ("Payable", 0)]
        )
        text = (
            f'<?xml version="1.0"?><Invoice xmlns="{NAMESPACE}"><ID>INV-11</ID><IssueDate>{circle.format_date(-2)}</IssueDate>'
            "<InvoiceTypeCode>380</InvoiceTypeCode><DocumentCurrencyCode>EUR</DocumentCurrencyCode>"
            f"{parties}<LegalMonetaryTotal>{amounts}</LegalMonetaryTotal></Invoice>"
        )
        if not options.control:
            print(describe_rows(mill.call_api("POST", "/v1/imports", text.encode())))
        circle.advance_to_day(2)
        mill.post_day(1)
        print("questions:", [(item["amount"], item["message"]) for item in mill.list_transfers()])
        return compare_results(("balance", "0.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
