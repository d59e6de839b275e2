sidedb_add_test(loader sidedb_loader)
