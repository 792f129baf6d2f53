"""Two camt.053 statements of consecutive days have matching balances, and numbers that start with the year. The second day is not booked,
and no file can close the gap. The control's numbers are consecutive."""

import driver
from books_support import Circle, compare_results


def format_statement(date, number, opening, credit):
    def format_credit(amount):
        return f'<Amt Ccy="EUR">{amount}</Amt><CdtDbtInd>CRDT</CdtDbtInd>'

    balances = "".join(
        f"<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp>{format_credit(amount)}<Dt><Dt>{date}</Dt></Dt></Bal>"
        for code, amount in [("OPBD", opening), ("CLBD", opening + credit)]
    )
    return f"""<Stmt><ElctrncSeqNb>{number}</ElctrncSeqNb><Acct><Id><IBAN>DE89370400440532013000</IBAN></Id></Acct>{balances}
        <Ntry>{format_credit(credit)}<Sts>BOOK</Sts><BookgDt><Dt>{date}</Dt></BookgDt><NtryDtls><TxDtls>
        <RltdPties><Dbtr><Nm>Corner Bakery</Nm></Dbtr></RltdPties></TxDtls></NtryDtls></Ntry></Stmt>"""


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -5)
        mill.post_document(bakery, "invoice", "INV-1", 1000)
        first = format_statement(circle.format_date(-5), 26251, 0, 100)
        second = format_statement(circle.format_date(-4), 26252 if options.control else 27001, 100, 200)
        content = f"<Document><BkToCstmrStmt>{first}{second}</BkToCstmrStmt></Document>".encode()
        print(mill.call_api("POST", "/v1/bank-statements", content, posted_through=circle.format_date(-4))["warnings"])
        return compare_results(("balance", "700.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
