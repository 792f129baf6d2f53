# Not in CI: it takes minutes or gigabytes
"""An ordinary camt.053 statement of 50,000 entries and 26 MiB is refused as having "too many or too deeply nested nodes", although the documented
limits are 32 MiB and 200,000 documents (I12, M3)."""

from driver import Network, run_main
from stress_support import get_day

ENTRY = (
    '<Ntry><Amt Ccy="EUR">{index}.00</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts>BOOK</Sts><BookgDt><Dt>{day}</Dt></BookgDt><ValDt><Dt>{day}</Dt></ValDt>'
    "<AcctSvcrRef>2027010500{index}</AcctSvcrRef><BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>RCDT</Cd><SubFmlyCd>ESCT</SubFmlyCd></Fmly></Domn></BkTxCd>"
    "<NtryDtls><TxDtls><Refs><EndToEndId>NOTPROVIDED</EndToEndId></Refs><RltdPties><Dbtr><Nm>Corner Bakery</Nm></Dbtr><DbtrAcct><Id>"
    "<IBAN>DE02120300000000202051</IBAN></Id></DbtrAcct></RltdPties><RmtInf><Ustrd>Invoice INV-{index}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry>"
)


def run_scenario(options):
    entry_count = 40000 if options.control else 50000
    entries = "".join(ENTRY.format(index=index + 1, day=get_day(-1)) for index in range(entry_count))
    content = (
        '<?xml version="1.0" encoding="UTF-8"?><Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.02">'
        f"<BkToCstmrStmt><Stmt><Id>1</Id>{entries}</Stmt></BkToCstmrStmt></Document>"
    ).encode()
    with Network(1, options.base_port) as network:
        network.create_nodes()
        status, body = network.nodes[0].send_request("POST", "/v1/bank-statements", content, 120)
    print(
        f"expected: HTTP 200 for {entry_count} entries in {len(content) / 2**20:.1f} MiB\ngot: {status} {body.get('error', '')}"
    )
    return status != 200


run_main(run_scenario, control=0)
