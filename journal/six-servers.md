# Starts at peak on six servers

## The question

One machine hides the cost of a start, because a cold node can use any idle core, and pinned cores have neither TLS nor real power losses.
Do six separate servers of 8 cores hold 150,000 purchases a second through a growth, a power loss, a zone's return during migrations, and a replacement? One more machine generates the load.
